#[global_allocator]
static ALLOCATOR: qblock_disk::CachingAllocator = qblock_disk::CachingAllocator;

fn main() -> std::process::ExitCode {
    qblock::run_command_line()
}
