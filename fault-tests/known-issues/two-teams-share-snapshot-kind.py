#!/usr/bin/python3
"""Two users with separate consumers declare one snapshot kind. The first to publish gets the kind: the other cannot
publish, and its projection would restore the first one's state.

CONTROL=1 gives each user its own kind.
"""
import ssl

from harness import *


def create_tls_context(cluster: Cluster, user: str) -> ssl.SSLContext:
    directory = cluster.directory / "tls"
    require(run_cli("certificate", "issue", "--directory", directory, "--user", user)[0] == 0, "no certificate issued")
    cluster.call("access", "grant", user, "read,checkpoint,snapshot", LOG, "--consumer", f"{user}-*")
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / f"user-{user}.pem", directory / f"user-{user}.key")
    return context


def check_behavior() -> tuple[bool, str]:
    kinds = {"payments": "state-v1", "search": "search-v1" if IS_CONTROL else "state-v1"}
    with start_cluster("--tls") as cluster:
        cluster.append(generate_values(10))
        contexts = {user: create_tls_context(cluster, user) for user in kinds}
        for user, kind in kinds.items():
            consumer = {"name": f"{user}-1", "from": 0, "snapshot_kind": kind}
            status, rows = call_http("POST", "/consumers", consumer, contexts[user])
            if user == "search" and status in (403, 409):
                return True, f"the second registration was refused: {rows}"
            require(status < 300, f"the registration of {user} got {status} {rows}")
        call_http("POST", f"/snapshots?offset=10&kind={kinds['search']}", b"state of search", contexts["search"])
        actors = [row["actor"] for row in cluster.call("snapshot", "list", LOG) if row["kind"] == kinds["payments"]]
        return not actors, f"publishers of the kind that payments declared first: {actors}"


run_check(check_behavior)
