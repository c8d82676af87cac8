"""What the cases share. `../run` starts each in an empty folder, with a network and mounts of its own."""
