# Bug 1030: a pilot with 5 empty disks of 10 was stuck

**Fixed.**

**Who found it.** A review of earlier reports' leads, made within the project.

**How it showed.** Any 4 disks hold everything, yet none was rebuilt, and `get`, `export` and `declare-loss` were refused.

**The cause.** A server that starts waits for the heads of 6 others. With 40 servers, too few heads also means too few pieces. With 10 it does not.

**The fix.** If a write quorum replies, and so many say that they are empty that 6 heads can never come, a server takes the newest head that is left. That only lets it rebuild.
It still answers nobody until the register or running peers show that head to be current.

**The test.** `empty_disks_are_rebuilt_though_fewer_than_a_pin_quorum_are_left`.

**The cost.** In a pilot, one more round of calls after each failed try at a start.
