#!/usr/bin/python3
"""A record under a used number is reported as a duplicate although its content differs, if 16 later runs of numbers
follow that number.

CONTROL=1 appends only 15 later runs.
"""
from harness import *


def append_numbered(number: int, value: str) -> tuple[int, list[dict]]:
    return call_http("POST", f"/records?session=import&first_number={number}", [{"value": value}])


def check_behavior() -> tuple[bool, str]:
    with start_cluster():
        for number in range(16 if IS_CONTROL else 17):
            require(append_numbered(number, "first")[0] == 200, f"the append of number {number} failed")
            require(call_http("POST", "/records", [{"value": "ends the run"}])[0] == 200, "an append failed")
        status, rows = append_numbered(0, "second")
        return status != 200, f"other content under number 0 got {status} {rows}"


run_check(check_behavior)
