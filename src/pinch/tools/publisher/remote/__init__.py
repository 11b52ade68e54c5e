"""Imports from object stores, web and FTP servers, archives and other fsspec backends."""
