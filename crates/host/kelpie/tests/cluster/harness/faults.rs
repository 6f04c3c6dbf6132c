//! Having the kernel fail one kind of a node's system calls, by a seccomp filter.

use std::io;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter};

/// Every `call` whose `argument`, counted from zero, has this `value` fails with `error`.
#[derive(Clone, Copy)]
pub struct FailingCall {
    pub call: c_long,
    pub argument: u32,
    pub value: u32,
    pub error: i32,
}

/// Where a filter finds the call's number and its arguments.
const NUMBER: u32 = 0;
const ARGUMENTS: u32 = 16;

impl FailingCall {
    /// For this thread, and whatever it starts. It neither allocates nor takes a lock.
    pub(super) fn install(self) -> io::Result<()> {
        let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_W | BPF_ABS, NUMBER, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, self.call as u32, 3),
            step(BPF_LD | BPF_W | BPF_ABS, ARGUMENTS + 8 * self.argument, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, self.value, 1),
            step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | self.error as u32, 0),
            step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        let (yes, unused, mode): (c_long, c_long, c_long) = (1, 0, libc::SECCOMP_MODE_FILTER.into());
        // SAFETY: the kernel copies the program, which outlives the call.
        let is_installed = unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, yes, unused, unused, unused) == 0
                && libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program) == 0
        };
        if is_installed { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}
