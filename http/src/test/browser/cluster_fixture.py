"""A local cluster, its HTTP API, and a workload with 120 consumers."""

import contextlib
import http.client
import json
import os
import pathlib
import shutil
import subprocess
import tempfile
import threading
import time

HOME = pathlib.Path(__file__).resolve().parents[4]
BASE_PORT = int(os.environ.get("TIDEMARK_TEST_BASE_PORT", "17400"))
CONSUMER_COUNT = 120


def run_command(*arguments):
    """Runs the tidemark command, and returns its JSON lines."""
    result = subprocess.run([HOME / "bin/tidemark", *map(str, arguments), "--json"], capture_output=True, text=True)
    if result.returncode != 0:
        raise AssertionError(f"tidemark {arguments} failed: {result.stdout}{result.stderr}")
    return [json.loads(line) for line in result.stdout.splitlines()]


class Cluster:
    def __init__(self, *options, port_offset=0):
        self.root_directory = pathlib.Path(tempfile.mkdtemp(prefix="tidemark-browser-"))
        self.directory = self.root_directory / "cluster"
        run_command("cluster", "start", "--directory", self.directory, "--base-port", BASE_PORT + port_offset,
                    "--disk-capacity", "2GiB", "--set", f"witness-directory={self.root_directory / 'witness'}", *options)

    def get_node(self, node_id):
        return run_command("cluster", "status", "--directory", self.directory)[node_id - 1]

    def close(self):
        run_command("cluster", "stop", "--directory", self.directory)
        shutil.rmtree(self.root_directory)


class ApiClient:
    """One connection to a node without TLS."""

    def __init__(self, http_address):
        self.connection = http.client.HTTPConnection(http_address, timeout=30)

    def send_request(self, method, path, body=None):
        self.connection.request(method, f"/api/v1/{path}", None if body is None else json.dumps(body),
                                {"Content-Type": "application/json"})
        response = self.connection.getresponse()
        return response.status, json.load(response)

    def call_with_token(self, method, path, body=None):
        """Adds the present position token of the log or consumer in path."""
        segments = path.split("/")
        query = f"?consumer={segments[3]}" if "/consumers/" in path else ""
        token = self.call("GET", f"logs/{segments[1]}/position-token{query}")["position_token"]
        if body is None:
            return self.call(method, f"{path}?position_token={token}")
        return self.call(method, path, {**body, "position_token": token})

    def call(self, method, path, body=None):
        status, result = self.send_request(method, path, body)
        if status >= 400:
            raise AssertionError(f"{method} {path} failed: {result}")
        return result


class Appender:
    """Appends to one log until it is closed, whether or not the appends succeed."""

    def __init__(self, http_address, log_name):
        self.stopped = threading.Event()
        threading.Thread(target=self.append_records, args=(http_address, log_name), daemon=True).start()

    def append_records(self, http_address, log_name):
        api = ApiClient(http_address)
        with contextlib.closing(api.connection), contextlib.suppress(OSError, http.client.HTTPException):
            while not self.stopped.wait(0.02):
                api.send_request("POST", f"logs/{log_name}/records", [{"value": "x" * 500}])

    def close(self):
        self.stopped.set()


class Workload:
    """Appends to one log without pause. Most consumers keep up, some trail, two stall and one is evicted."""

    TRAILING_RECORDS = {"audit-export": 14_000, "fraud-model": 9_000, "warehouse-sync": 5_500, "tax-report": 2_500}
    STALLED_OFFSETS = {"search-indexer": 26_000, "refund-report": 37_000}

    def __init__(self, http_address, log_name):
        self.http_address = http_address
        self.path = f"logs/{log_name}"
        self.stopped = threading.Event()
        self.failures = []
        api = ApiClient(http_address)
        api.call("POST", "logs", {"log": log_name, "settings": {"max-bytes": "192MiB"}})
        self.end_offset = 0
        while self.end_offset < 70_000:
            self.append_records(api, 2_000)
        self.register_consumers(api)
        api.connection.close()
        self.threads = [threading.Thread(target=self.repeat_step, args=(step,))
                        for step in (lambda api: self.append_records(api, 4), self.move_checkpoints)]
        for thread in self.threads:
            thread.start()

    def register_consumers(self, api):
        named_offsets = {"legacy-mailer": 4_000, **self.STALLED_OFFSETS}
        self.lag_records = dict(self.TRAILING_RECORDS)
        for index in range(CONSUMER_COUNT - len(named_offsets) - len(self.TRAILING_RECORDS)):
            self.lag_records[f"projection-{index:03}"] = 0 if index % 6 else 25 * index
        offsets = {**named_offsets, **{name: self.end_offset - lag for name, lag in self.lag_records.items()}}
        for name, offset in offsets.items():
            api.call("POST", f"{self.path}/consumers", {
                "name": name, "from": offset - (name in self.STALLED_OFFSETS), "owner": f"{name.split('-')[0]} team",
                "evictable": name in ("search-indexer", "legacy-mailer", "fraud-model")})
        # A consumer is stalled 15 s after frequent checkpoints, and only after a minute without any.
        for name, offset in self.STALLED_OFFSETS.items():
            api.call_with_token("POST", f"{self.path}/consumers/{name}/checkpoint", {"offset": offset})
        for kind, offset in (("ledger", 18_000), ("search", 42_000), ("ledger", 56_000)):
            api.call_with_token("POST", f"{self.path}/external-snapshots", {"kind": kind, "offset": offset, "uri": "file:/snapshot"})
        api.call_with_token("POST", f"{self.path}/retention/trim", {"to": 4_000})
        api.call_with_token("POST", f"{self.path}/consumers/legacy-mailer/evict", {"reason": "the service was shut down"})
        api.call_with_token("POST", f"{self.path}/retention/trim", {"to": 12_000})

    def append_records(self, api, record_count):
        result = api.call("POST", f"{self.path}/records", [{"value": "x" * 1000}] * record_count)
        self.end_offset = result["records"][-1]["offset"] + 1

    def move_checkpoints(self, api):
        for name, lag in self.lag_records.items():
            api.call_with_token("POST", f"{self.path}/consumers/{name}/checkpoint", {"offset": self.end_offset - lag})

    def repeat_step(self, step):
        api = ApiClient(self.http_address)
        try:
            while not self.stopped.is_set():
                step(api)
                time.sleep(0.01)
        except (AssertionError, OSError) as failure:
            self.failures.append(failure)
        finally:
            api.connection.close()

    def close(self):
        self.stopped.set()
        for thread in self.threads:
            thread.join()
        if self.failures:
            raise self.failures[0]
