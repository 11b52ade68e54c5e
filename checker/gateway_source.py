"""Reads a version through the `{http}` or `{s3}` URL in $CHECKER_URL. It connects only to loopback."""

import http.client
import os
from types import SimpleNamespace
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree


class GatewayFile:
    """One connection, on which each read is a range request."""

    def __init__(self, source, path):
        self.connection = http.client.HTTPConnection(source.url.netloc)
        self.target, self.headers, self.offset = f"{source.url.path}/{quote(path)}", source.headers, 0

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def send_request(self, method, expected_statuses, query="", **headers):
        self.connection.request(method, self.target + query, headers=self.headers | headers)
        response = self.connection.getresponse()
        body = response.read()
        if response.status not in expected_statuses:
            error_type = FileNotFoundError if response.status == 404 else OSError
            raise error_type(f"{method} {self.target}: status {response.status}")
        return response, body

    def seek(self, offset):
        self.offset = offset

    def read(self, length):
        response, body = self.send_request(
            "GET", (200, 206, 416), Range=f"bytes={self.offset}-{self.offset + length - 1}"
        )
        return b"" if response.status == 416 else body


class GatewaySource:
    def __init__(self):
        self.url, self.headers = urlsplit(os.environ["CHECKER_URL"]), {}
        if self.url.scheme == "s3":
            self.url = urlsplit(f"{os.environ['AWS_ENDPOINT_URL']}/{self.url.netloc}")
            self.headers = {"Authorization": f"AWS {os.environ['AWS_ACCESS_KEY_ID']}:unchecked"}
        if self.url.hostname != "127.0.0.1":
            raise ValueError(f"the gateway's host is {self.url.hostname}, expected 127.0.0.1")

    def open(self, path):
        return GatewayFile(self, path)

    def stat(self, path):
        with self.open(path) as file:
            return SimpleNamespace(st_size=int(file.send_request("HEAD", [200])[0].headers["Content-Length"]))

    def list_objects(self):
        """Return the size of each key, from several pages of ListObjectsV2."""
        sizes, query = {}, {"list-type": 2, "max-keys": 70}
        with self.open("") as bucket:
            while True:
                page = ElementTree.fromstring(bucket.send_request("GET", [200], f"?{urlencode(query)}")[1])
                for entry in page.findall("{*}Contents"):
                    sizes[entry.findtext("{*}Key")] = int(entry.findtext("{*}Size"))
                query["continuation-token"] = page.findtext("{*}NextContinuationToken")
                if not query["continuation-token"]:
                    return sizes
