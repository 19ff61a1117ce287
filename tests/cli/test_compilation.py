import multiprocessing

from numba import njit

from tilemesh.cli.compilation import report_compilation
from tilemesh.kernels.compiler import WORKER_NAME

NOTICE = "Compiling kernels"


def add_one(value):
    return value + 1


def test_notice_is_printed_once_although_a_forked_process_compiles_too(capfd):
    with report_compilation():
        process = multiprocessing.get_context("fork").Process(target=njit(add_one), args=(1,))
        process.start()
        process.join()
        assert capfd.readouterr().err.count(NOTICE) == 1
        assert njit(add_one)(1) == 2
    assert NOTICE not in capfd.readouterr().err


def test_cached_kernel_prints_no_notice(capfd):
    njit(cache=True)(add_one)(1)
    with report_compilation():
        assert njit(cache=True)(add_one)(1) == 2
    assert NOTICE not in capfd.readouterr().err


def test_only_a_compiling_worker_prints_progress(capfd, monkeypatch):
    monkeypatch.setattr("tilemesh.cli.compilation._PROGRESS_INTERVAL_S", 1e-3)
    with report_compilation():
        for name, expected_count in (("node", 0), (WORKER_NAME, 1)):
            context = multiprocessing.get_context("fork")
            process = context.Process(target=njit(add_one), args=(1,), name=name)
            process.start()
            process.join()
            assert capfd.readouterr().err.count("1 functions compiled") == expected_count
