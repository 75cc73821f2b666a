#!/usr/bin/python3
"""Drives the web console in Chromium against real clusters. Screenshots go to http/target/screenshots.

Needs the Debian packages chromium, chromium-driver and python3-selenium.
"""

import datetime
import http.server
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import unittest

from selenium import webdriver
from selenium.common.exceptions import NoSuchElementException, StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

sys.dont_write_bytecode = True
from cluster_fixture import CONSUMER_COUNT, HOME, ApiClient, Appender, Cluster, Workload, run_command  # noqa: E402

SCREENSHOT_DIRECTORY = HOME / "http/target/screenshots"
AGE_PATTERN = r"\d (ms|s|min)\b"
MARKUP = "<img src=x onerror=\"document.title='injected'\"></svg><b>&amp;"


class BrowserTestCase(unittest.TestCase):
    @classmethod
    def start_browser(cls):
        options = webdriver.ChromeOptions()
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        # No name resolves, except one that stands for a domain whose owner has pointed it at the loopback address.
        for argument in ("--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server",
                         "--disable-background-networking", "--window-size=1500,1120",
                         "--host-resolver-rules=MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
            options.add_argument(argument)
        cls.browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        cls.addClassCleanup(cls.browser.quit)

    def find_all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def find_one(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def wait_until(self, condition, description):
        WebDriverWait(self.browser, 45, 0.1, (NoSuchElementException, StaleElementReferenceException)).until(
            lambda _: condition(), description)

    def wait_for_text(self, selector, text):
        self.wait_until(lambda: text in self.find_one(selector).text, f"{selector} does not contain {text!r}")

    def wait_for_count(self, selector, count):
        self.wait_until(lambda: len(self.find_all(selector)) == count, f"{selector} does not match {count} elements")

    def save_screenshot(self, name):
        SCREENSHOT_DIRECTORY.mkdir(parents=True, exist_ok=True)
        self.browser.save_screenshot(str(SCREENSHOT_DIRECTORY / f"{name}.png"))


class ConsoleTest(BrowserTestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster("--read-proxies", 1)
        cls.addClassCleanup(cls.cluster.close)
        cls.address = cls.cluster.get_node(1)["http_address"]
        cls.workload = Workload(cls.address, "payments")
        cls.addClassCleanup(cls.workload.close)
        cls.start_browser()

    def setUp(self):
        self.api = ApiClient(self.address)
        self.addCleanup(self.api.connection.close)

    def open_page(self, fragment):
        self.browser.get("about:blank")
        self.browser.get_log("browser")
        self.browser.get(f"http://{self.address}/#/{fragment}")

    def get_x(self, selector, attribute="x1"):
        return float(self.find_one(selector).get_attribute(attribute))

    def test_log_page_draws_every_watermark_in_order_and_stays_live(self):
        self.open_page("logs/payments")
        self.wait_for_count("#checkpoints .tick", CONSUMER_COUNT)
        self.wait_for_count("#snapshots .snapshot", 3)
        self.wait_for_count("#magnified-end .durable", 5)
        self.wait_for_text("#records", "floor 12,000")
        self.wait_for_text("#holders", "tidemark consumer evict payments search-indexer")
        self.wait_for_text("#consumers", "stalled")
        self.wait_for_text("#checkpoints", "refund-report")
        self.wait_for_text("#decisions", "the service was shut down")
        self.wait_for_text("#forecast", "of 192 MiB")
        self.wait_for_text("#racks", "rack-3")
        summary = self.find_one("#summary dl").text
        self.wait_until(lambda: self.find_one("#summary dl").text != summary, "the offsets do not advance")
        for chart in ("rate", "latency", "replica-lag", "consumer-lag"):
            self.wait_until(lambda: "L" in self.find_one(f"#{chart}-chart .line").get_attribute("d"), f"no {chart} line")
        self.wait_for_text("#consumer-lag-chart", "search-indexer")
        self.assertRegex(self.find_one("#latency-chart").text, r"p99 [\d.]+ m?s")
        self.save_screenshot("log")
        ActionChains(self.browser).move_to_element(self.find_one("#rate-chart .plot")).perform()
        self.wait_for_text("#history", "Values at")

        floor_x, visible_x = self.get_x("#records .floor-line"), self.get_x("#records .commit-line")
        self.assertLess(self.get_x(".tick.evicted"), floor_x)
        expected_fraction = (26_000 - 12_000) / (self.workload.end_offset - 12_000)
        self.assertAlmostEqual((self.get_x(".tick.evictable") - floor_x) / (visible_x - floor_x), expected_fraction,
                               delta=0.02)
        self.assertEqual(self.browser.get_log("browser"), [])
        resources = self.browser.execute_script("return performance.getEntriesByType('resource').map(e => e.name)")
        self.assertEqual([name for name in resources if not name.startswith(f"http://{self.address}/")], [])

    def test_filter_selects_consumers_in_the_table_and_the_bar(self):
        self.open_page("logs/payments")
        self.wait_for_count("#consumers tbody tr", CONSUMER_COUNT)
        self.find_one("#consumer-filter").send_keys("Projection-01")
        self.wait_for_count("#consumers tbody tr", 10)
        self.wait_for_count("#checkpoints .tick", 10)

    def test_list_pages_searches_and_finds_the_fullest_log(self):
        for index in range(30):
            self.api.call("POST", "logs", {"log": f"orders-{index:02}", "settings": {"max-bytes": "8MiB"}})
        self.open_page("")
        self.wait_for_count("#logs .meter", 25)
        self.find_one("#next-page").click()
        self.wait_for_text("#logs", "search-indexer")
        Select(self.find_one("#log-order")).select_by_value("use")
        self.wait_for_text("#logs .pager", "the fullest of")
        self.wait_for_text("#logs tbody tr", "payments")
        self.save_screenshot("logs")
        self.find_one("#log-search").send_keys("orders-07")
        self.wait_for_count("#logs tbody tr", 1)
        self.find_one("#logs tbody a").click()
        self.wait_for_text("#summary", "5 of 5 replicas active")
        self.wait_for_text("#decisions", "No decision")
        self.save_screenshot("empty-log")

        self.browser.back()
        self.wait_for_text("#logs .pager", "the fullest of 1 log")
        self.assertEqual(self.find_one("#log-search").get_attribute("value"), "orders-07")
        self.api.call("POST", "logs", {"log": "orders-07-new", "settings": {"max-bytes": "8MiB"}})
        self.api.call("POST", "logs/orders-07-new/records", [{"value": "x" * 1000}] * 100)
        self.wait_for_text("#logs tbody tr", "orders-07-new")

    def test_partitions_shards_and_proxies_are_shown(self):
        self.api.call("POST", "logs", {"log": "split", "partitions": 3, "settings": {"max-bytes": "8MiB"}})
        self.api.call("POST", "logs/split:2/consumers", {"name": "indexer", "from": 0, "shards": 4})
        self.api.call("POST", "logs/split:2/records", [{"key": "k", "value": "in the last partition"}])
        self.open_page("logs/split")
        self.wait_for_text("#logs", "Partitions of split")
        self.wait_for_count("#logs .meter", 3)
        self.wait_for_count("#logs .badge.good", 3)
        self.wait_for_text("#logs .pager", "/s in total")
        self.api.call("POST", "logs/split:2/records", [{"value": "x" * 1000}] * 10)
        Select(self.find_one("#log-order")).select_by_value("rate")
        self.wait_for_text("#logs .pager", "the busiest of 3 logs, appending")
        self.wait_for_text("#logs tbody tr", "split:2")
        self.browser.find_element(By.LINK_TEXT, "split:2").click()
        self.wait_for_text("#summary", "split partition 2")
        self.wait_for_text("#consumer-rows", "shard 3/4")
        self.assertRegex(self.find_one("#shards tbody").text, r"indexer\s+4\s")
        self.open_page("logs/split/records")
        self.wait_for_text("#record-viewer", "in the last partition")
        self.find_one("#nodes-link").click()
        self.wait_for_text("#proxies", self.api.call("GET", "proxies")[0]["address"])

    def search_records(self, **values):
        for name in ("from", "from_time", "key"):
            self.find_one(f"[name={name}]").clear()
        for name, value in values.items():
            self.find_one(f"[name={name.removesuffix('_offset')}]").send_keys(value)
        self.find_one("#record-viewer button").click()

    def test_viewer_finds_records_by_offset_time_and_key_and_keeps_their_text(self):
        first_offset = 2 ** 52
        self.api.call("POST", "logs", {"log": "viewed", "first_offset": first_offset, "settings": {"max-bytes": "8MiB"}})
        self.api.call("POST", "logs/viewed/records", [{"key": f"key {index % 40}", "value": f"v{index}."} for index in range(120)])
        self.open_page("logs/viewed/records")
        self.wait_for_text("#record-viewer .pager", f"50 records from offset {first_offset + 70:,}")
        self.find_one("#older-records").click()
        self.wait_for_text("#record-viewer tbody tr", "v20.")
        self.assertIn(f"{first_offset + 20:,}", self.find_one("#record-viewer tbody tr").text)
        self.search_records(from_offset=f"{first_offset + 118:,}")
        self.wait_for_text("#record-viewer .pager", "2 records")
        self.search_records(key="key 7")
        self.wait_for_text("#record-viewer .pager", "3 records with this key")

        start_time = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%d %H:%M:%S.%f")
        self.api.call("POST", "logs/viewed/records", [
            {"key": MARKUP, "value": MARKUP, "headers": [{"name": "<b>", "value": MARKUP}]}, {"value_base64": "//4="}])
        self.search_records(from_time=start_time)
        self.wait_for_text("#record-viewer .pager", "2 records from")
        self.find_one("#record-viewer summary").click()
        self.assertEqual([field.text for field in self.find_all("#record-viewer details[open] dd")], [MARKUP] * 3)
        self.assertRegex(self.find_one("#record-viewer").text, r"base64\s*//4=")
        self.save_screenshot("records")
        self.search_records(key=MARKUP)
        self.wait_for_text("#record-viewer .pager", "1 record with this key")
        self.assertEqual(self.find_all("main img, main b"), [])
        self.assertEqual(self.browser.get_log("browser"), [])
        self.search_records(from_offset="seven")
        self.wait_for_text("#record-viewer .problem", "'seven'")

    def test_markup_in_user_text_stays_text(self):
        self.api.call("POST", "logs", {"log": "markup", "settings": {"max-bytes": "8MiB", "snapshot-policy": "position"}})
        for name in ("first", "x" * 200):
            self.api.call("POST", "logs/markup/consumers", {"name": name, "from": 0, "owner": MARKUP})
        self.api.call_with_token("POST", "logs/markup/consumers/first/evict", {"reason": MARKUP})
        self.open_page("logs/markup")
        self.wait_for_text("#decisions", MARKUP)
        self.wait_for_text("#holders", MARKUP)
        self.wait_for_text("#consumers", "<img src=x")
        self.save_screenshot("markup")
        self.assertEqual(self.find_all("main img, main b"), [])
        self.assertEqual(self.browser.get_log("browser"), [])
        self.assertTrue(self.browser.execute_script("return document.body.scrollWidth <= window.innerWidth"))

    def test_outage_of_a_node_is_shown_until_it_returns(self):
        self.open_page("logs/payments")
        self.wait_for_text("#summary", "5 of 5 replicas active")
        os.kill(self.cluster.get_node(4)["pid"], signal.SIGKILL)
        try:
            self.wait_for_text("#summary", "4 of 5 replicas active")
            self.wait_for_text("#replicas", "unreachable")
            self.wait_for_text("#replica-lag-chart", "node 4 is unreachable")
            self.save_screenshot("outage")
            self.find_one("#nodes-link").click()
            self.wait_for_text("#nodes", "down: 4")
            self.wait_for_text("#alerts", "See the logs on node 4")
            self.save_screenshot("nodes")
            self.find_one("#nodes .node.critical").click()
            self.wait_for_text("#logs", "Logs on node 4")
            self.wait_for_text("#logs tbody tr", "node 4 unreachable")
            self.assertEqual(self.find_all("#logs .badge.good"), [])
            self.save_screenshot("logs-on-node")
            self.browser.back()
        finally:
            run_command("cluster", "start-node", "--directory", self.cluster.directory, "--node", 4)
        self.wait_for_text("#nodes", "all are up")

    def test_page_on_another_origin_can_neither_read_nor_change_the_cluster(self):
        log_id = self.api.call("POST", "logs", {"log": "target", "settings": {"max-bytes": "8MiB"}})["log_id"]
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), OtherOriginHandler)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        port = self.address.split(":")[1]
        for page, node in ((f"127.0.0.1:{server.server_port}", self.address),
                           (f"rebound.test:{server.server_port}", self.address),
                           (f"rebound.test:{port}", f"rebound.test:{port}")):
            self.browser.get(f"http://{page}/")
            self.assertNotIn("target", self.browser.execute_async_script(REQUEST_SCRIPT, f"http://{node}", str(log_id)), page)
        self.assertEqual(self.api.call("GET", "logs/target")["commit_offset"], 0)

        # The same script succeeds on the node's own origin, so the checks above can fail.
        self.open_page("nodes")
        self.assertIn("target", self.browser.execute_async_script(REQUEST_SCRIPT, f"http://{self.address}", str(log_id)))
        self.assertEqual(self.api.call("GET", "logs?search=target"), [])


class StaleStateTest(BrowserTestCase):
    """The console must not present what it last saw as the present state."""

    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster("--nodes", 1, "--footprint", "small", "--set", "archive-roots=file:///dev/null", port_offset=60)
        cls.addClassCleanup(cls.cluster.close)
        cls.node = cls.cluster.get_node(1)
        cls.start_browser()

    def setUp(self):
        self.api = ApiClient(self.node["http_address"])
        self.addCleanup(self.api.connection.close)

    def open_page(self, fragment, node=None):
        self.browser.get("about:blank")
        self.browser.get(f"http://{(node or self.node)['http_address']}/#/{fragment}")

    def create_log(self, log_name, record_count=0, evicted_names=()):
        self.api.call("POST", "logs", {"log": log_name, "settings": {"max-bytes": "8MiB"}})
        for name in evicted_names:
            self.api.call("POST", f"logs/{log_name}/consumers", {"name": name, "from": 0})
            self.api.call_with_token("POST", f"logs/{log_name}/consumers/{name}/evict", {"reason": "retired"})
        if record_count:
            self.api.call("POST", f"logs/{log_name}/records", [{"value": "x"}] * record_count)

    def check_recreated_log(self, log_name, fails_decision_requests):
        self.create_log(log_name, evicted_names=["predecessor"])
        self.open_page(f"logs/{log_name}")
        self.wait_for_text("#decisions", "predecessor")
        self.wait_for_text("#consumers", "predecessor")
        self.browser.execute_script(MIXTURE_SCRIPT, fails_decision_requests)

        self.api.call_with_token("DELETE", f"logs/{log_name}")
        self.create_log(log_name, 4321, ["successor-1", "successor-2"])
        self.wait_for_text("#summary", "4,321")
        if fails_decision_requests:
            self.browser.execute_script("window.failureCount = 0")
            self.wait_until(lambda: self.browser.execute_script("return window.failureCount"), "no request has failed")
            self.wait_for_text("#decisions", "UNREACHABLE")
            self.browser.execute_script("window.failsDecisionRequests = false")
        self.wait_for_text("#decisions", "successor-2")
        self.wait_for_text("#consumers", "successor-2")

        self.assertIn("successor-1", self.find_one("#decisions").text)
        self.assertFalse(self.browser.execute_script("return window.hasShownMixture"))

    def test_recreated_log_shows_nothing_of_its_predecessor(self):
        self.check_recreated_log("recreated", fails_decision_requests=False)

    def test_recreated_log_shows_nothing_of_its_predecessor_after_a_failed_request(self):
        self.check_recreated_log("recreated-with-failure", fails_decision_requests=True)

    def test_failing_archive_is_shown_with_its_cause(self):
        self.api.call("POST", "logs", {"log": "archived", "settings": {"max-bytes": "8MiB", "archive-uri": "file:///dev/null/a"}})
        self.addCleanup(self.api.call_with_token, "PATCH", "logs/archived/settings", {"settings": {"archive-uri": ""}})
        self.api.call("POST", "logs/archived/records", [{"value": "x"}])
        self.open_page("logs/archived")
        self.wait_for_text("body", "is unavailable")
        self.assertRegex(self.find_one("body").text, r"Archive\s+file:///dev/null/a\s+Archived up to .* Lag\s+0\s")
        self.wait_for_text("#summary", "archive failing")
        self.wait_for_text("#holders", "Uploads resume by themselves")

    def test_pager_counts_only_the_logs_that_still_exist(self):
        for log in self.api.call("GET", "logs"):
            self.api.call_with_token("DELETE", f"logs/{log['name']}")
        for index in range(30):
            self.create_log(f"paged-{index:02}")
        self.open_page("")
        self.wait_for_text("#logs .pager", "1–25 of")
        for index in range(3):
            self.api.call_with_token("DELETE", f"logs/paged-{index:02}")
        self.browser.execute_script("document.getElementById('next-page').click()")
        self.wait_for_text("#logs .pager", "–27 of 27 logs")

    def test_paused_serving_node_is_shown_until_it_resumes(self):
        self.create_log("watched")
        for fragment, selector, healthy_text in (("logs/watched", "#summary", "1 of 1 replicas active"),
                                                 ("nodes", "#nodes", "all are up")):
            self.open_page(fragment)
            self.wait_for_text(selector, healthy_text)
            os.kill(self.node["pid"], signal.SIGSTOP)
            try:
                self.wait_until(lambda: "NO_ANSWER" in self.find_one("main").text
                                and healthy_text not in self.find_one(selector).text, f"{selector} stays healthy")
            finally:
                os.kill(self.node["pid"], signal.SIGCONT)
            self.wait_for_text(selector, healthy_text)

    def test_nothing_is_shown_as_current_without_a_majority(self):
        cluster = Cluster("--nodes", 3, "--footprint", "small", port_offset=70)
        self.addCleanup(cluster.close)
        nodes = run_command("cluster", "status", "--directory", cluster.directory)
        api = ApiClient(nodes[0]["http_address"])
        self.addCleanup(api.connection.close)
        api.call("POST", "logs", {"log": "busy", "settings": {"max-bytes": "64MiB"}})
        api.call("POST", "logs/busy/consumers", {"name": "reader", "from": 0})
        self.addCleanup(Appender(nodes[0]["http_address"], "busy").close)
        self.open_page("nodes", nodes[0])
        self.wait_for_text("#nodes", "all are up")
        self.open_page("logs/busy", nodes[0])
        self.wait_for_text("#summary", "KiB/s")
        self.wait_for_text("#checkpoints", "reader")
        self.wait_until(lambda: re.search(AGE_PATTERN, self.find_one("#consumer-rows").text), "no age is shown")
        for node in nodes[1:]:
            os.kill(node["pid"], signal.SIGKILL)

        self.wait_for_text("#summary", "no majority")
        self.assertNotIn("B/s", self.find_one("#summary").text)
        self.assertRegex(self.find_one("#summary").text, r"(?i)visible\s+at least \d")
        self.assertNotIn("reader", self.find_one("#checkpoints").text)
        self.assertNotRegex(self.find_one("#consumer-rows").text, AGE_PATTERN)
        for card in ("consumers", "forecast", "holders", "decisions"):
            self.assertRegex(self.find_one(f"#{card} .problem").text, r"Stale, from .* ago\. NO_QUORUM")
        self.save_screenshot("no-majority")

        self.find_one("#nodes-link").click()
        self.wait_for_text("#nodes", "No controller answers")
        self.assertNotIn("all are up", self.find_one("#nodes").text)
        self.assertEqual(self.find_all("#nodes .node.good"), [])
        self.wait_for_count("#metadata .node.critical", 2)

        # The log's retention query fails only after 10 s. The serving node is not blamed meanwhile.
        self.browser.execute_script(TEXT_RECORDER_SCRIPT)
        self.find_one("#logs-link").click()
        self.wait_for_text("#logs tbody tr", "no majority: node 2, 3 unreachable")
        self.wait_for_text("#logs tbody tr", "NO_QUORUM")
        self.assertNotIn("Any other node serves this page", self.browser.execute_script("return window.shownText"))
        self.browser.back()
        self.browser.back()
        self.wait_for_text("#history", "Red: no leader")

        self.find_one("#records-link").click()
        self.wait_for_text("#record-viewer .pager", "Waiting for a majority")
        self.find_one("[name=local]").click()
        self.find_one("#record-viewer button").click()
        self.wait_for_text("#record-viewer tbody tr", "xxx")


class FiguresTest(BrowserTestCase):
    """Each figure and suggestion means what it says."""

    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster("--nodes", 1, "--footprint", "small", port_offset=80)
        cls.addClassCleanup(cls.cluster.close)
        cls.address = cls.cluster.get_node(1)["http_address"]
        cls.start_browser()

    def setUp(self):
        self.api = ApiClient(self.address)
        self.addCleanup(self.api.connection.close)

    def create_log(self, log_name, **fields):
        self.api.call("POST", "logs", {"log": log_name, "settings": {"max-bytes": "2MiB", "snapshot-policy": "position"}, **fields})

    def open_page(self, fragment):
        self.browser.get("about:blank")
        self.browser.get(f"http://{self.address}/#/{fragment}")

    def test_evicted_consumer_has_no_lag(self):
        self.create_log("evicting")
        self.api.call("POST", "logs/evicting/consumers", {"name": "mailer", "from": 0})
        self.api.call("POST", "logs/evicting/records", [{"value": "x"}] * 7)
        self.open_page("logs/evicting")
        self.wait_for_text("#consumer-lag-chart .series", "mailer 7")
        self.api.call_with_token("POST", "logs/evicting/consumers/mailer/evict", {"reason": "retired"})
        self.wait_until(lambda: self.api.call("GET", "logs/evicting/history")["points"][-1]["consumer_lags"] == [],
                        "the history still lists the consumer")
        self.open_page("logs/evicting")
        self.wait_for_text("#consumer-lag-chart .series", "mailer –")

    def test_lost_history_does_not_show_that_no_replica_was_slow(self):
        self.create_log("restarted")
        self.open_page("logs/restarted")
        self.wait_until(lambda: self.find_one("#replica-lag-chart").text, "no point is recorded")
        self.browser.execute_script(LOST_HISTORY_SCRIPT)
        self.wait_for_text("#replica-lag-chart", "Unknown for")
        self.assertNotIn("No replica was slow", self.find_one("#replica-lag-chart").text)

    def test_first_page_of_a_partitioned_log_is_not_called_the_latest(self):
        self.create_log("split", partitions=2)
        for partition in range(2):
            self.api.call("POST", f"logs/split:{partition}/records", [{"value": "x"}] * 60)
        self.open_page("logs/split/records")
        self.wait_for_text("#record-viewer .pager", "50 records: the oldest")
        self.assertEqual(self.find_one("[name=from]").get_attribute("placeholder"), "oldest")
        self.find_one("#partitions-link").click()
        self.wait_for_text("#logs", "Partitions of split")

    def test_no_eviction_is_suggested_for_current_shards(self):
        self.create_log("sharded")
        self.api.call("POST", "logs/sharded/consumers", {"name": "indexer", "from": 0, "shards": 2})
        self.open_page("logs/sharded")
        self.wait_for_text("#holders", "indexer:1 is current")
        self.assertEqual(self.find_all("#holders .command"), [])

    def test_full_log_is_not_healthy_and_forecasts_no_cut(self):
        self.create_log("full")
        self.api.call("POST", "logs/full/consumers", {"name": "audit", "from": 0})
        self.wait_until(lambda: self.api.send_request("POST", "logs/full/records", [{"value": "x" * 100_000}])[1]
                        .get("error") == "DISK_FULL", "the log does not fill")
        self.open_page("logs/full")
        self.wait_for_text("#forecast tbody tr", "once the floor is released")
        self.open_page("?search=full")
        self.wait_for_text("#logs tbody td:nth-child(2)", "refusing appends")


class SignInTest(BrowserTestCase):
    def submit_token(self, token):
        self.wait_for_count("#sign-in", 1)
        self.find_one("#token").send_keys(token + "\n")

    def test_token_shows_only_the_logs_of_its_user_until_it_is_revoked(self):
        cluster = Cluster("--nodes", 1, "--tls", port_offset=50)
        self.addCleanup(cluster.close)
        selector = ("--cluster", cluster.directory)
        for log_name in ("granted", "append-only", "private"):
            run_command("log", "create", log_name, *selector)
        run_command("access", "grant", "alice", "read", "granted", *selector)
        run_command("access", "grant", "alice", "append", "append-only", *selector)
        [created] = run_command("token", "create", "alice", *selector)
        self.start_browser()
        url = f"https://{cluster.get_node(1)['http_address']}/"

        self.browser.get(url)
        self.submit_token("tmk_wrong")
        self.wait_for_text("#sign-in", "the token is unknown")
        self.save_screenshot("sign-in")
        self.submit_token(created["token"])
        self.wait_for_text("#logs", "granted")
        self.wait_for_text("#cluster", "alice")
        self.assertNotIn("private", self.find_one("#logs").text)
        self.browser.get(f"{url}#/logs/granted/records")
        self.wait_for_text("#record-viewer", "0 records")
        self.browser.get(f"{url}#/logs/append-only/records")
        self.wait_for_text("#record-viewer", "ACCESS_DENIED")
        self.browser.get(f"{url}#/logs/private")
        self.wait_for_text("#history", "ACCESS_DENIED")
        self.wait_for_text("#log-bar", "ACCESS_DENIED")

        self.find_one("#sign-out").click()
        self.submit_token(created["token"])
        self.wait_for_text("#log-bar", "ACCESS_DENIED")
        run_command("token", "revoke", created["token_id"], *selector)
        self.wait_for_text("#sign-in", "revoked")


# Checks every change of the page for the old log's consumer beside the new log's commit offset.
MIXTURE_SCRIPT = """
window.failsDecisionRequests = arguments[0];
window.failureCount = 0;
window.hasShownMixture = false;
const originalFetch = window.fetch;
window.fetch = (url, options) => {
  if (!window.failsDecisionRequests || !url.includes('/decisions')) return originalFetch(url, options);
  window.failureCount++;
  return Promise.reject(new TypeError('injected failure'));
};
const page = document.getElementById('page');
new MutationObserver(() => {
  window.hasShownMixture ||= document.getElementById('summary').textContent.includes('4,321')
    && page.textContent.includes('predecessor');
}).observe(page, {subtree: true, childList: true, characterData: true});
"""

# Gives the page the history that followers have after their leader has restarted.
LOST_HISTORY_SCRIPT = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  const response = await originalFetch(url, options);
  if (!url.includes('/history')) return response;
  const history = await response.json();
  const [first] = history.points;
  history.points.unshift({...first, start_millis: first.start_millis - 5000, end_millis: first.start_millis, replica_lags: null});
  return Response.json(history);
};
"""

TEXT_RECORDER_SCRIPT = """
window.shownText = '';
new MutationObserver(() => { window.shownText += document.body.textContent; })
  .observe(document.body, {subtree: true, childList: true, characterData: true});
"""

REQUEST_SCRIPT = """
const [node, logId, done] = arguments;
const log = `${node}/api/v1/logs/target`;
const requests = [
  [`${node}/api/v1/logs`, {}], [`${node}/metrics`, {}],
  [`${log}/records`, {method: 'POST', mode: 'no-cors', body: '{}'}],
  [`${log}/records`, {method: 'POST', mode: 'no-cors', body: new Blob(['{}'])}],
  [`${log}/records`, {method: 'POST', headers: {'Content-Type': 'application/json'}, body: '{}'}],
  [`${log}?log_id=${logId}`, {method: 'DELETE'}]];
let received = '';
(async () => {
  for (const [url, options] of requests) received += await fetch(url, options).then((r) => r.text(), () => '');
  done(received);
})();
"""


class OtherOriginHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<!doctype html><title>Another origin</title>")

    def log_message(self, *arguments):
        pass


def run_classes(*class_names):
    """Runs each test class in a process of its own, all at once, and returns whether all passed."""
    processes = [subprocess.Popen([sys.executable, __file__, name]) for name in class_names]
    return not any([process.wait() for process in processes])


if __name__ == "__main__":
    if len(sys.argv) > 1:
        unittest.main()
    # The other classes have small clusters and mostly wait, so they fit on two cores together.
    other_names = [cls.__name__ for cls in BrowserTestCase.__subclasses__() if cls is not ConsoleTest]
    sys.exit(0 if all([run_classes(ConsoleTest.__name__), run_classes(*other_names)]) else 1)
