"""Metrics, the Prometheus configuration, the log format and the status display."""

import json
import logging
import re
import subprocess

from prometheus_client.parser import text_string_to_metric_families

from pinch.cli._status import print_cluster_status
from pinch.model.messages import ClusterStatus, NodeStatus, SlowNode
from pinch.server.node.logs import JsonFormatter
from pinch.server.storage.speed_probe import PROBE_BYTES, SPEED_PROBE_PATH
from tests.support.wire import send_request


def scrape_node(cluster, address, token):
    status, body = send_request(cluster.config, address, "GET", "/metrics", token=token)
    assert status == 200
    subprocess.run(["promtool", "check", "metrics"], input=body, check=True)
    families = list(text_string_to_metric_families(body.decode()))
    samples = {sample.name: sample.value for family in families for sample in family.samples}
    return {family.name: None for family in families if family.type == "gauge"} | samples  # Also empty ones.


def test_configuration_lists_every_node_and_its_alerts_use_exported_metrics(cluster, tmp_path):
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    token = (tmp_path / "token").read_text()
    subprocess.run(["promtool", "check", "config", tmp_path / "prometheus.yml"], check=True)
    targets = json.loads((tmp_path / "targets.json").read_text())
    addresses = {target["labels"]["node"]: target["targets"][0] for target in targets}
    assert addresses == {node.name: node.address for node in cluster.nodes}

    def count_sent_bytes():
        samples = (scrape_node(cluster, addresses[name], token) for name in cluster.storage_names)
        return sum(sample["pinch_read_sent_bytes_total"] for sample in samples)

    previous_bytes = count_sent_bytes()
    cluster.read_files(cluster.publish_files({"data": b"a" * 100_000}).label)
    assert count_sent_bytes() - previous_bytes >= 100_000

    exported = {name for address in addresses.values() for name in scrape_node(cluster, address, token)}
    used = set(re.findall(r"pinch_\w+", (tmp_path / "alerts.yml").read_text()))
    assert used and used <= exported

    cluster.run_pinch("cluster", "monitoring", tmp_path)
    assert (tmp_path / "token").read_text() == token


def test_dead_node_fires_an_alert_although_prometheus_reaches_it(cluster, tmp_path):
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    series = ['up{job="pinch", role="storage"}', 'pinch_storage_nodes{state="dead"}']
    case = {
        "input_series": [{"series": name, "values": "1x10"} for name in series],
        "promql_expr_test": [
            {
                "expr": 'count(ALERTS{alertname="PinchStorageNodesDown", alertstate="firing"})',
                "eval_time": "8m",
                "exp_samples": [{"labels": "{}", "value": 1}],
            }
        ],
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=tmp_path, check=True)


def test_alert_names_the_node_whose_scrub_is_late(cluster, tmp_path):
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    case = {
        "input_series": [
            {
                "series": f'pinch_scrub_start_timestamp_seconds{{node="{name}"}}',
                "values": f"{-days * 86400}x60",
            }
            for name, days in (("punctual", 13), ("late", 15))
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (node) (ALERTS{alertname="PinchScrubOverdue", alertstate="firing"})',
                "eval_time": "40m",
                "exp_samples": [{"labels": '{node="late"}', "value": 1}],
            }
        ],
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=tmp_path, check=True)


def test_alert_names_the_full_node(cluster, tmp_path):
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    case = {
        "input_series": [
            {"series": f'pinch_disk_full{{node="store-{value}"}}', "values": f"{value}x10"}
            for value in (0, 1)
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (node) (ALERTS{alertname="PinchDiskFull", alertstate="firing"})',
                "eval_time": "2m",
                "exp_samples": [{"labels": '{node="store-1"}', "value": 1}],
            }
        ],
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=tmp_path, check=True)


def test_alert_and_status_name_the_slow_node(cluster, tmp_path, capsys):
    cluster.run_pinch("cluster", "monitoring", tmp_path)
    case = {
        "input_series": [
            {"series": f'pinch_slow_probe_seconds{{storage_node="{name}"}}', "values": values}
            for name, values in (("recovered", "1x5 stale"), ("slow", "1x20"))
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (storage_node) (ALERTS{alertname="PinchSlowStorageNode", '
                'alertstate="firing"})',
                "eval_time": "18m",
                "exp_samples": [{"labels": '{storage_node="slow"}', "value": 1}],
            }
        ],
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=tmp_path, check=True)
    status = ClusterStatus(True, 7, 16, 0, 0, [], [], slow_nodes=[SlowNode("store-4", 0.84, 0.012)])
    print_cluster_status(status, show_all=False)
    assert "store-4 is slow: it took 840 ms to deliver 1 MiB" in capsys.readouterr().out


def test_speed_probe_sends_zeros(cluster):
    cluster.publish_files({"data": b"a" * 100_000})
    for node in cluster.nodes:
        if node.role == "storage":
            assert send_request(cluster.config, node.address, "GET", SPEED_PROBE_PATH) == (
                200,
                bytes(PROBE_BYTES),
            )


def test_log_record_is_one_line_of_json_without_tokens(cluster):
    record = logging.makeLogRecord(
        {"msg": f"a\n\udcff {cluster.config.token} b", "levelname": "INFO", "epoch": 3}
    )
    line = JsonFormatter("store-1").format(record)
    assert "\n" not in line
    assert (
        json.loads(line).items() >= {"message": "a\n\\udcff [token] b", "node": "store-1", "epoch": 3}.items()
    )


def test_status_of_a_large_cluster_lists_the_worst_nodes_first(capsys):
    states = ["live"] * 900 + ["reconciling"] * 99 + ["dead"]
    nodes = [
        NodeStatus(f"store-{index}", "host:1", "rack", state, 16, 16, 1 << 30, 0, "")
        for index, state in enumerate(states)
    ]
    print_cluster_status(ClusterStatus(False, 7, 8192, 16, 0, [], nodes), show_all=False)
    lines = capsys.readouterr().out.splitlines()
    rows = [line for line in lines if line.startswith("store-")]
    assert lines[1] == "1000 storage nodes: 1 dead, 99 reconciling, 900 live"
    assert (len(rows), rows[0].split()[0]) == (20, "store-999")
    assert lines[-1] == "980 storage nodes are not listed: pass --all"
