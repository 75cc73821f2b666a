#!/usr/bin/env python3
"""Tests that ./run-tests reports each kind of failure. Needs its build, for the class path of JUnit."""
import contextlib
import importlib.machinery
import io
import os
import subprocess
import sys
import tempfile
import types
import unittest
from pathlib import Path

sys.dont_write_bytecode = True
HOME = Path(__file__).resolve().parent.parent
runner = sys.modules["runner"] = types.ModuleType("runner")
runner.__file__ = str(HOME / "run-tests")
importlib.machinery.SourceFileLoader("runner", runner.__file__).exec_module(runner)
MACHINE = runner.Machine(Path(os.environ["TIDEMARK_JAVA_HOME"]), isolation=[], has_loop_mounts=False, missing_features=[])


class RunTestsTest(unittest.TestCase):
    def run_class(self, body: str, timeout_s: int = 120) -> tuple[str, str]:
        """Runs a test class with the members in body, and returns its verdict and the output of the runner."""
        directory = runner.OUTPUT_DIRECTORY = Path(self.enterContext(tempfile.TemporaryDirectory()))
        class_path = (HOME / "protocol/target/test-class-path").read_text()
        (directory / "ExampleTest.java").write_text(f"import org.junit.jupiter.api.*; class ExampleTest {{ {body} }}")
        subprocess.run([MACHINE.java_home / "bin/javac", "-cp", class_path, "-d", directory / "target/test-classes",
                        directory / "ExampleTest.java"], check=True)
        (directory / "target/test-class-path").write_text(class_path)
        job = runner.create_class_job("protocol", "ExampleTest", MACHINE)
        job.directory = directory
        with contextlib.redirect_stdout(io.StringIO()) as output:
            [(_, result)] = runner.run_queue([job], MACHINE, timeout_s)
        self.assertEqual(runner.find_processes(job), [])
        return result.verdict, output.getvalue()

    def test_passes_and_kills_remaining_processes(self):
        verdict, output = self.run_class(
            '@Test void passes() throws Exception { new ProcessBuilder("setsid", "sleep", "600").start(); }')
        self.assertEqual(verdict, "ok", output)

    def test_prints_the_failed_assertion(self):
        verdict, output = self.run_class('@Test void fails() { assert false : "the reason"; }')
        self.assertEqual(verdict, "FAIL")
        self.assertRegex(output, r"^FAIL .*ExampleTest.*\n\[ERROR\] .*fails\(\): the reason")

    def test_fails_unless_the_tests_run_to_their_end(self):
        for body in ("", "@Test @Disabled void passes() {}", "@Test void exits() { System.exit(0); }",
                     "@Test void halts() { Runtime.getRuntime().halt(134); }",
                     "@Test void passes() {} @AfterAll static void fail() { throw new IllegalStateException(); }"):
            with self.subTest(body):
                self.assertEqual(self.run_class(body)[0], "FAIL")

    def test_dumps_threads_at_the_timeout(self):
        verdict, output = self.run_class("@Test void hangs() throws Exception { Thread.sleep(600_000); }", timeout_s=15)
        self.assertEqual(verdict, "FAIL")
        self.assertIn("Full thread dump", output)


if __name__ == "__main__":
    unittest.main()
