//! Flags that an earlier release had. Each is refused with what to do instead, and none shows in the help.

#[derive(clap::Args)]
pub struct Cache {
    #[arg(long, hide = true, value_name = "MODE", value_parser = refuse(
        "--cache has gone, since every answered write is now saved; leave it out"
    ))]
    cache: Option<String>,
}

#[derive(clap::Args)]
pub struct MigrateForce {
    #[arg(long, hide = true, num_args = 0, default_missing_value = "given", value_parser = refuse(
        "`disk migrate --force` has gone; leave it out, and give the destination's QEMU the export that `disk migrate` \
         prints, which is now that node's own"
    ))]
    force: Option<String>,
}

fn refuse(advice: &'static str) -> impl Fn(&str) -> Result<String, &'static str> + Clone {
    move |_| Err(advice)
}
