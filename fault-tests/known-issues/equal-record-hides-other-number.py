#!/usr/bin/python3
"""The record of number 1 is sent under number 0, whose run has been merged. It is reported as a duplicate, because an
equal record is at an offset that the run allows for number 0.

CONTROL=1 appends too few batches for a merge.
"""
from harness import *


def append_numbered(number: int, value: str) -> tuple[int, list[dict]]:
    return call_http("POST", f"/records?session=import&first_number={number}", [{"value": value}])


def check_behavior() -> tuple[bool, str]:
    with start_cluster():
        for number in range(20 if IS_CONTROL else 60):
            require(append_numbered(number, f"value {number}")[0] == 200, f"the append of number {number} failed")
            require(call_http("POST", "/records", [{"value": "ends the run"}])[0] == 200, "an append failed")
        status, rows = append_numbered(0, "value 1")
        return status != 200, f"other content under number 0 got {status} {rows}"


run_check(check_behavior)
