"""Air time of RaptorQ erasure coding on one hop, to compare with the mesh's retransmission.

Rejected; see journal/network/decisions/mesh-link-layer.md. Needs `pip install raptorq`.
Usage: python -m experiments.erasure_coding

Each message is one block. The sender transmits a round of symbols sized for the expected loss,
then polls until it hears how many are missing. The model favours coding: the loss rate is known,
a symbol has a 2-byte header, and the radio never waits for an acknowledgement.
"""

import math
import random

import raptorq

from testbed.mesh.simulation import MeshTestbed, list_chain_positions
from testbed.mesh.workloads import Workload
from tilemesh.network.link.frames import DATA_OVERHEAD_BYTES
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, RadioSpec

RADIO = RadioSpec()
FRAME_COST_BYTES = FRAME_OVERHEAD_BYTES + DATA_OVERHEAD_BYTES + 2
ACK_COST_BYTES = FRAME_OVERHEAD_BYTES + 11
SYMBOL_ALIGNMENT = 8
MAX_SYMBOL_BYTES = RADIO.frame_bytes - DATA_OVERHEAD_BYTES - 2


def send_block(message, loss, generator):
    """Return the air bytes with which `message` is decoded and the sender knows it."""
    symbol_count = math.ceil(len(message) / MAX_SYMBOL_BYTES)
    symbol_bytes = SYMBOL_ALIGNMENT * math.ceil(len(message) / symbol_count / SYMBOL_ALIGNMENT)
    encoder = raptorq.Encoder.with_defaults(message, symbol_bytes)
    decoder = raptorq.Decoder.with_defaults(len(message), symbol_bytes)
    symbols = iter(encoder.get_encoded_packets(4 * symbol_count + 60))
    air_bytes, received_count, decoded = 0, 0, None
    while decoded is None:
        for _ in range(math.floor(max(1, symbol_count - received_count) / (1 - loss))):
            symbol, is_received = next(symbols), generator.random() >= loss
            air_bytes += symbol_bytes + FRAME_COST_BYTES
            if is_received and decoded is None:
                received_count += 1
                decoded = decoder.decode(symbol)
        while True:
            air_bytes += ACK_COST_BYTES * is_received
            if is_received and generator.random() >= loss:
                break
            air_bytes += ACK_COST_BYTES
            is_received = generator.random() >= loss
    assert decoded == message
    return air_bytes


def measure_coding(mean_size, loss):
    generator = random.Random(1)
    sizes = [generator.randint(mean_size // 2, mean_size * 3 // 2) for _ in range(1000)]
    air_bytes = sum(send_block(generator.randbytes(size), loss, generator) for size in sizes)
    return RADIO.bytes_per_s * sum(sizes) / air_bytes


def measure_retransmission(mean_size, loss):
    workload = Workload(MeshTestbed(list_chain_positions(2), loss=loss))
    workload.add_flow(1, [0], TrafficClass.FEED, window=30_000 // mean_size, size=mean_size)
    return workload.measure(120)["goodput_B_s"]


def print_comparison():
    print("loss  mean size  RaptorQ B/s  retransmission B/s")
    for loss in 0.3, 0.5:
        for size in 400, 750, 6000:
            coded, retransmitted = measure_coding(size, loss), measure_retransmission(size, loss)
            print(f"{loss:4}  {size:9}  {coded:11.0f}  {retransmitted:18.0f}")


if __name__ == "__main__":
    print_comparison()
