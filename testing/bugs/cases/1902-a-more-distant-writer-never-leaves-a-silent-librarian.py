"""A writer's round trip is 1 s, and the first of three librarians is paused. Its puts must be stored by the other two."""

from harness.scene import retell

retell("1902-a-distant-writer-never-turns-from-a-silent-librarian", "farther")
