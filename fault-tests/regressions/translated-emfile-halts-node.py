#!/usr/bin/python3
"""A node that lacks file descriptors keeps running, although the C library's messages are translated and not in UTF-8.

CONTROL=1 uses an English locale. Needs the Debian package locales.
"""
import resource

from harness import *

LOCALE_SOURCE, CHARSET = ("en_US", "UTF-8") if IS_CONTROL else ("ru_RU", "KOI8-R")


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        locale_name = f"{LOCALE_SOURCE}.{CHARSET}"
        subprocess.run(["localedef", "-i", LOCALE_SOURCE, "-f", CHARSET, cluster.directory.parent / locale_name], check=True)
        os.environ.update(LOCPATH=str(cluster.directory.parent), LC_ALL=locale_name, LANGUAGE="")
        message = subprocess.run(["cat", "/"], capture_output=True).stderr
        require(message.isascii() == IS_CONTROL, f"LC_ALL={locale_name} yields the message {message}")
        cluster.run_command("stop")
        cluster.run_command("start")
        cluster.append(["first"])
        node = cluster.get_nodes()[1]

        def has_reported_limit() -> bool:
            return b"the node has too many open files" in pathlib.Path(node["log_file"]).read_bytes()

        def is_running() -> bool:
            return cluster.get_nodes()[1]["running"]

        with contextlib.closing(http.client.HTTPConnection(node["http_address"], timeout=60)) as connection:
            connection.request("GET", "/api/v1/logs")
            connection.getresponse().read()
            limits = resource.prlimit(node["pid"], resource.RLIMIT_NOFILE)
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (0, limits[1]))
            connection.request("POST", "/api/v1/logs", json.dumps({"log": "clicks"}), {"Content-Type": "application/json"})
            wait_until(lambda: has_reported_limit() or not is_running(), 60, "the failure to open the new replica")
        if not is_running():
            return False, "the node has exited"
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, limits)
        cluster.call("append", "clicks", "--timeout", "60s", input_lines=["first"])
        return True, "the node has reported the limit, and the new log accepts an append"


run_check(check_behavior)
