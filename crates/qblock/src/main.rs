fn main() -> std::process::ExitCode {
    qblock::run_command_line()
}
