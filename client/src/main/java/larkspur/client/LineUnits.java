package larkspur.client;

/** Some units of one of an order's lines, which count from 0. */
public record LineUnits(int line, int quantity) {}
