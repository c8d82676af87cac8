# Bug 1408: the guide's upgrade stranded a library between two wire versions

**Fixed.** A review of the operator's tools, made within the project, found it in going from `28db192e`.

The loop waited for each new node with the old command, which cannot speak to it. And it discarded each leftover copy in that server's turn, which is refused once too few servers answer.

Now copies are discarded in a loop of their own, beforehand. Without a wire version in common, the new command waits for all nodes at the end.

The test is `the_guide_leads_to_a_release_with_no_wire_version_in_common`, which needs the planted build. In the gate it is
`the_guide_has_no_command_speak_to_nodes_that_share_no_wire_version_with_it`.
