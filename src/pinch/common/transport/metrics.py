"""The Prometheus endpoint, and the metrics that every node has."""

from collections.abc import Callable, Iterable
from importlib.metadata import version

from aiohttp import web
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Histogram,
    Info,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.metrics import disable_created_metrics
from prometheus_client.registry import Collector

METRICS_PATH = "/metrics"
DURATION_BUCKETS_SECONDS = (0.005, 0.025, 0.1, 0.25, 1, 3, 10)

MetricSource = Callable[[], Iterable[Metric]]


class NodeMetrics(Collector):
    def __init__(self, sources: Iterable[MetricSource]) -> None:
        disable_created_metrics()  # type: ignore[no-untyped-call]
        self._sources = list(sources)
        self._registry = registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        Info("pinch_build", "The running release.", registry=registry).info({"version": version("pinchfs")})
        self._requests = Counter(
            "pinch_http_requests",
            "Requests, other than pipelined chunk reads.",
            ("method", "route", "status"),
            registry=registry,
        )
        self._durations = Histogram(
            "pinch_http_request_duration_seconds",
            "Time to answer a request, other than a pipelined chunk read.",
            ("method", "route"),
            registry=registry,
            buckets=DURATION_BUCKETS_SECONDS,
        )

    def collect(self) -> Iterable[Metric]:
        return [metric for source in self._sources for metric in source()]

    def record_request(self, request: web.Request, status: int, duration_seconds: float) -> None:
        if resource := request.match_info.route.resource:  # Labels never hold a client's text.
            self._requests.labels(request.method, resource.canonical, status).inc()
            self._durations.labels(request.method, resource.canonical).observe(duration_seconds)

    async def get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(
            body=generate_latest(self._registry), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )
