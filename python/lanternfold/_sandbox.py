"""The process in which an upload is parsed. It is run as a script, with no site and almost no environment."""

import importlib.machinery
import importlib.util
import os

if __name__ == "__main__":
    spec = importlib.machinery.PathFinder.find_spec("_native", [os.path.dirname(__file__)])
    assert spec and spec.loader
    native = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(native)
    native.run_sandboxed_job()
