#!/usr/bin/python3
"""Drives the web console in Chromium against real clusters. Screenshots go to http/target/screenshots.

Needs the Debian packages chromium, chromium-driver and python3-selenium.
"""

import http.server
import os
import shutil
import signal
import sys
import threading
import unittest

from selenium import webdriver
from selenium.common.exceptions import NoSuchElementException, StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

sys.dont_write_bytecode = True
from cluster_fixture import CONSUMER_COUNT, HOME, ApiClient, Cluster, Workload, run_command  # noqa: E402

SCREENSHOT_DIRECTORY = HOME / "http/target/screenshots"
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
        cls.cluster = Cluster()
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

    def test_bar_draws_every_watermark_in_order_and_stays_live(self):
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
        self.save_screenshot("log")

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
            self.save_screenshot("outage")
            self.find_one("#nodes-link").click()
            self.wait_for_text("#nodes", "down: 4")
            self.save_screenshot("nodes")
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
        self.assertRegex(self.find_one("body").text, r"(?i)Archive\s+Up to\s+Lag\s+file:///dev/null/a\s+0\s")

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

    def test_no_node_is_called_up_without_a_majority(self):
        cluster = Cluster("--nodes", 3, "--footprint", "small", port_offset=70)
        self.addCleanup(cluster.close)
        self.open_page("nodes", cluster.get_node(1))
        self.wait_for_text("#nodes", "all are up")
        for pid in [cluster.get_node(node_id)["pid"] for node_id in (2, 3)]:
            os.kill(pid, signal.SIGKILL)

        self.wait_for_text("#nodes", "No controller answers")
        self.assertNotIn("all are up", self.find_one("#nodes").text)
        self.assertEqual(self.find_all("#nodes .node.good"), [])


class SignInTest(BrowserTestCase):
    def submit_token(self, token):
        self.wait_for_count("#sign-in", 1)
        self.find_one("#token").send_keys(token + "\n")

    def test_token_shows_only_the_logs_of_its_user_until_it_is_revoked(self):
        cluster = Cluster("--nodes", 1, "--tls", port_offset=50)
        self.addCleanup(cluster.close)
        selector = ("--cluster", cluster.directory)
        for log_name in ("granted", "private"):
            run_command("log", "create", log_name, *selector)
        run_command("access", "grant", "alice", "read", "granted", *selector)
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
        self.browser.get(f"{url}#/logs/private")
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


if __name__ == "__main__":
    unittest.main()
