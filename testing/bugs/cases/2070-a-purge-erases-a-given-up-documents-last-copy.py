"""After a give-up, a purge of another name erases the given-up document from every `data.before`.
down: so does that of a server which missed the give-up. control: nothing is purged."""

from harness.scene import CONTROL, retell

retell("2039-give-up-wipes-the-last-copy-where-no-versions-are-kept", *["purge"] * (not CONTROL))
