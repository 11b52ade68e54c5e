"""Operations on versions and clusters, called by the commands."""
