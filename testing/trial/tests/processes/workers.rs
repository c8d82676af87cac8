//! Failures of workers. With W for each server, those of server N are numbered from `W * N`.

use super::*;

/// With 6 servers down only 2 more can be done without, and 4 lose a worker in each way.
#[test]
fn with_six_servers_down_workers_that_have_a_spare_fail_nothing() {
    let each = |first: usize| Vec::from_iter((first..first + 4).map(|at| format!("worker{}", 2 * at))).join(",");
    let (killed, paused, cut) = (each(10), each(20), each(30));
    let faults = format!("1:kill:0-5,{killed} 2:pause:{paused} 3:cut:{cut} 4:start:{killed} 5:resume:{paused}");
    Trial::run("--seconds 7 --workers 2", &faults).assert_nothing_failed();
}
