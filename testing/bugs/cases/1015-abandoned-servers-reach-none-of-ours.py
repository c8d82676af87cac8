"""The abandoned servers resume while the library's own are down, so nobody can tell them. With `control` those are up."""

from harness.scene import CONTROL, retell

retell("1015-untold-servers-serve-an-old-snapshot", *["unreached"] * (not CONTROL))
