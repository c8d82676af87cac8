#!/usr/bin/env python3
"""Tests scripts/borrow-dependencies, on which two of the builds of scripts/test rest."""
import fcntl
import subprocess
import tempfile
import unittest
from pathlib import Path

BORROW = Path(__file__).resolve().parents[1] / "scripts/borrow-dependencies"


class Borrowing(unittest.TestCase):
    def test_nothing_is_copied_while_cargo_writes(self):
        with tempfile.TemporaryDirectory() as folder:
            usual, new = Path(folder, "usual"), Path(folder, "new")
            for part in (".fingerprint", "build", "deps"):
                (usual / "debug" / part).mkdir(parents=True)
            (usual / "debug/deps/libearly.rlib").touch()
            lock = usual / "debug/.cargo-lock"
            with lock.open("w") as held:
                fcntl.flock(held, fcntl.LOCK_EX)
                borrowing = subprocess.Popen([BORROW, usual, new])
                with self.assertRaises(subprocess.TimeoutExpired):
                    borrowing.wait(2)
                (usual / "debug/deps/liblate.rlib").touch()
            self.assertEqual(borrowing.wait(), 0)
            self.assertTrue((new / "debug/deps/liblate.rlib").exists())


unittest.main()
