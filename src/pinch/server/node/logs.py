"""A node's log: one JSON object on each line of stderr."""

import logging
import re
from datetime import UTC, datetime

import msgspec

_STANDARD_FIELDS = {*logging.makeLogRecord({}).__dict__, "message", "asctime"}
# No message should quote a token. This covers those of libraries too.
_TOKEN_PATTERN = re.compile(r"eyJ[\w-]+\.[\w-]+\.[\w-]+")


class JsonFormatter(logging.Formatter):
    """The fields of a record's `extra` become fields of the object."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage().encode(errors="backslashreplace").decode(),
            **{name: value for name, value in record.__dict__.items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return _TOKEN_PATTERN.sub("[token]", msgspec.json.encode(fields, enc_hook=str).decode())


def configure_logging(node_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
