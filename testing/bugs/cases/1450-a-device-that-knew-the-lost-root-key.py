"""The device that knew a root key which the backup lacks must read again after `accept-loss`."""

from harness.scene import retell

retell("1450-one-reader-stops-a-library-restored-to-an-earlier-root", "herself")
